# SF2: An earlier file's part replaces a later file's value

State: fixed

**Found by** the independent tester `store-second`, a model. Overlapping exports that each ended with a provisional
minute, imported in one command, stored 42 instead of 50.

**Cause.** The fix of CN9 stored the remaining parts of all files with the last one. Sums across files had that fault
before.

**Fix.** A part is stored with its own file, and a sum with the file of its last part.

**Test.** `tests/cli/test_import_parts.py::test_later_file_replaces_the_parts_of_earlier_ones`
