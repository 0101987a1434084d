"""Turns files and posts into readings.

`parser.ReadingsParser` is the only entry. A module of `formats` reads the input into samples, with
the help of `tables` if it is a table, and `samples` then applies the same rules to every format.
The parser infers only what the input proves. An option beats any header, and an ambiguous input is
refused with the name of the option that settles it.
"""
