"""The national load: a hub, cities and small sites, with faulty feeds and changes.

`layout` decides what each site is, `region` creates the sites and their history, `feed` and
`changes` write to them, and `measurement` turns a run into figures. docs/testing.md defines them.
"""
