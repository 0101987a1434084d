# Retention and disk use follow the readings

## Problem

A chunk holds 32 intervals of all detectors. One imported reading exempted all of it from retention, and one tombstone made it keep a second copy of
its values: 62.9 MB became 127.3 MB for good after 1 of 500 detectors was deleted.

## Which readings are exempt

| Option | Result |
|---|---|
| Mark only the chunks of a post's old rows | It ends the reported case. But a hub that corrects one 20-day-old reading a minute would still keep every chunk. |
| Derive it from each value's stamp | No new data. But a post that repeats an imported value would make it expire, and the stamps of format 2 are no times. Not built. |
| A bit in each cell | Every merge of the hot path would carry it. Not built. |
| **A layer that marks the exempt cells** | Chosen. It exists only where imported readings join posted ones, belongs to its change, and so is undone with it. |

## The size of layers

| Option | Result |
|---|---|
| Compress the record | Random float32 values do not shrink, and the second copy stays. Not built. |
| **Three compressed bit masks per layer: equal to the chunk, tombstone, own value** | Chosen. Only the own values are stored. |

Only the layer with the most readings refers to the chunk, so that a salvage of a corrupt chunk still finds the corrections. At first every layer of an eighth
of the chunk did, and one flipped bit then lost an imported correction.
A first limit of 75% own values left the deletion of 400 of 500 detectors unpacked, at 1.23 times the imported size; the limit is now 90%.

## The size limit

A fixed map of several TiB would not open on a 39-bit address space. Growing it needs every process to follow. So the map is as large as the file system,
from 64 GiB to 2 TiB.
