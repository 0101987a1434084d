"""The commands. They parse options and print results; the lower packages do the work.

`main` maps each command's name to its module, which is imported only when that command runs.
"""
