"""Time the splitting of a long CSV into dictionary-encoded columns, in batches of 4 MB.

python journal/experiments/table_libraries.py FILE {csv,pyarrow,polars,duckdb,loadtxt}
"""

import io
import resource
import sys
import time

import numpy as np


def iterate_texts(path):
    with open(path) as file:
        file.readline()
        while text := file.read(1 << 22):
            yield text + file.readline()


def encode_cells(cells):
    codes = {text: code for code, text in enumerate(dict.fromkeys(cells))}
    return list(codes), np.fromiter(map(codes.__getitem__, cells), np.int32, len(cells))


def split_csv(path):
    for text in iterate_texts(path):
        cells = text.replace("\n", ",").split(",")[:-1]  # valid only without quotes
        yield [encode_cells(cells[index::5]) for index in range(5)]


def split_loadtxt(path):
    for text in iterate_texts(path):
        cells = np.loadtxt(io.StringIO(text), "S24", delimiter=",", quotechar='"')
        yield [np.unique(column, return_inverse=True) for column in cells.T]


def split_pyarrow(path):
    import pyarrow as pa
    from pyarrow import csv

    types = dict.fromkeys("abcde", pa.dictionary(pa.int32(), pa.string()))
    for text in iterate_texts(path):
        table = csv.read_csv(
            pa.py_buffer(text.encode()),
            csv.ReadOptions(column_names=list(types), block_size=1 << 23, use_threads=False),
            convert_options=csv.ConvertOptions(column_types=types),
        )
        arrays = [column.chunk(0) for column in table.columns]
        yield [(array.dictionary.to_pylist(), array.indices.to_numpy()) for array in arrays]


def split_polars(path):
    import polars as pl

    for text in iterate_texts(path):
        table = pl.read_csv(text.encode(), has_header=False, infer_schema=False)
        pairs = [(column, column.unique()) for column in table]
        yield [(b.to_list(), a.cast(pl.Enum(b)).to_physical().to_numpy()) for a, b in pairs]


def split_duckdb(path):
    import duckdb

    duckdb.execute("CREATE TABLE t AS FROM read_csv(?, all_varchar = true)", [path])
    for index, name in enumerate(duckdb.table("t").columns):
        duckdb.execute(f'CREATE TYPE e{index} AS ENUM (SELECT DISTINCT "{name}" FROM t)')
        yield duckdb.sql(f'SELECT enum_code("{name}"::e{index}) FROM t').fetchnumpy()


start_time = time.perf_counter()
for _ in globals()[f"split_{sys.argv[2]}"](sys.argv[1]):
    pass
print(
    f"{sys.argv[2]}: {time.perf_counter() - start_time:.2f} s, CPU {time.process_time():.2f} s, "
    f"peak RSS {resource.getrusage(resource.RUSAGE_SELF).ru_maxrss // 1024} MiB"
)
