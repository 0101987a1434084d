# Mappings, and the sum of lanes

## The problem

Of ten payload shapes from real agencies, release 0.6.0 read one. The others need records at a path, fields of a parent, sums over lanes,
classes and periods, quality fields, and times in several places. The table reader's inference cannot be stretched that far, and a wrong
guess would be silent.

## The design

A mapping selects records and fields with XPath or JMESPath, and must state each unit, the period and the position of the time. It produces
the same samples as every other format, so alignment, validation, the repeated hour and the summing of periods are not written again.

| Decision | Alternative | Why |
|---|---|---|
| A lane is a series of its own until after validation (`samples/lanes.py`). | Sum the lanes in each format, as the DATEX II reader does. | Duplicates, conflicts, error codes and placeholder speeds are then handled per lane by the existing rules, for tables and mappings alike. A sum in the format would count a repeated record twice. |
| A sum needs every lane that the detector has in the input. | Sum what is there. | A missing lane looks like a drop in traffic. A snapshot cannot show an omitted lane, which is why `lane_count` exists. |
| `lane` names what tells the records apart. | A flag `sum = true`. | A flag cannot tell a second lane from a repetition. |
| A condition must be a boolean. | The languages' truthiness. | In JMESPath `0` and `"false"` are true, and in XPath so is an element that contains `N`. |
| An expression that selects several values is an error. | Sum them. | A JMESPath projection drops nulls, so flows and speeds would be paired wrongly. |
| JSON records get `_parent` and `_root`. | JSONPath, or jq. | JMESPath has a specification and a stable library. It lacks only the parent. |

## The cost of XML

`python -m benchmarks.national_feed` polls 72 MB of DATEX II 3. These are CPU seconds per poll on a machine whose load was 23 to 48 on 32 cores, so
differences under 20% mean nothing. Peak memory was 74 to 134 MB in every run.

| Version | 2,000 own sites | 20,000 own sites | 2,000, by a mapping |
|---|---|---|---|
| lxml; each own element is renamed in Python, and searched with lxml's `find` | 3.9 | 14.4 to 16.1 | 7.5 |
| Prefixes are removed from the input's bytes; own records are copied to the standard library's tree; lanes share one span | 4.5 to 4.7 | 8.3 to 9.6 | 4.9 to 5.8 |
| As before, but DATEX II removes prefixes only from own records (chosen) | 2.8 to 3.4 | 8.5 to 10.8 | the same code |

The wrong guess was that removing prefixes from the bytes is free. It takes 1.3 s of a poll, which a mapping gains back and the DATEX II reader does not.
With 50 own sites a poll takes 2.5 s, which is parsing, decompressing twice, and counting elements for the limits.

A site that owns the whole file misses the target of 5 s. In a profile, about half of its time is `datex_measurements.py`, and a sixth is the copy to the
other tree. The next step would be to extract all values of a block with a few XPath calls, and to combine them in NumPy.

lxml gets no event per element: the reader feeds a block, and then searches the tree. It never removes an element on the path of last children, because
libxml2 may still append text there.

## Limits

A JSON document is loaded whole. A streaming parser would need a second, restricted path language.
