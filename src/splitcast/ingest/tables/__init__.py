"""What the cells of a table mean, whether they came from CSV, JSON or a workbook.

`header_row` finds the header, `layout` gives each column a role, and `table_reader` reads the rows.
Titles and footers are `notes`: they can stop an import, but never set a value.
"""
