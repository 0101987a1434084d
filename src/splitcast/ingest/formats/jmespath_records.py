"""Selects the records and fields of a mapping in JSON, JSON Lines and CSV, with JMESPath.

JMESPath cannot refer to a parent, so each record gets the keys `_parent` and `_root`. A line of
JSON Lines is a document, and so is a row of CSV, whose keys are the labels of its columns.
"""

import csv
import io
import json
import re
from collections.abc import Callable, Iterable, Iterator
from itertools import chain, islice, zip_longest
from typing import IO, Any

import jmespath
from jmespath import exceptions, functions, visitor

from splitcast.errors import InputError
from splitcast.ingest.formats.expressions import (
    Expression,
    build_mapping_error,
    format_value,
    match_pattern,
    replace_pattern,
)
from splitcast.ingest.formats.json_format import check_json_size
from splitcast.ingest.samples.mapping import FeedMapping, list_texts
from splitcast.ingest.samples.sample_set import ReadContext
from splitcast.ingest.samples.source import format_option
from splitcast.region.table import DELIMITERS, QUOTED_TEXT, Table

QUOTED_CELL_PATTERN = re.compile(f'(?<![^{DELIMITERS}\r\n])"{QUOTED_TEXT}"?')
MAX_LINE_LENGTH = 1 << 24
_ANY: Any = {"types": []}
_TEXT: Any = {"types": ["string"]}


class _Functions(functions.Functions):
    """The functions that a mapping has in addition to those of JMESPath."""

    @functions.signature(_ANY, _TEXT)
    def _func_matches(self, value: object, pattern: str) -> bool:
        return match_pattern(value, pattern)

    @functions.signature(_ANY, _TEXT, _TEXT)
    def _func_replace(self, value: object, pattern: str, replacement: str) -> str:
        return replace_pattern(value, pattern, replacement)

    @functions.signature({"types": ["object"]})
    def _func_items(self, value: dict[str, object]) -> list[dict[str, object]]:
        keys = (key for key in value if key not in ("_parent", "_root", "_index"))
        return [{"key": key, "value": value[key]} for key in keys]

    @functions.signature({"types": ["array"], "variadic": True})
    def _func_zip(self, *arrays: list[object]) -> list[list[object]]:
        if len(set(map(len, arrays))) > 1:
            raise InputError("the arrays of the mapping's zip() have different lengths")
        return list(map(list, zip(*arrays, strict=True)))


class JmespathReader:
    """The RecordReader of JSON, JSON Lines and CSV."""

    def __init__(self, mapping: FeedMapping, context: ReadContext) -> None:
        self.outer_record_count, self.next_page = 0, ""
        self._mapping, self._context = mapping, context
        options = jmespath.Options(custom_functions=_Functions())
        self._interpreter = visitor.TreeInterpreter(options)
        texts = list_texts(mapping.records)
        self._record_paths = [self._compile_path("records", text) for text in texts]
        self.names, self.has_filter = frozenset[str](), mapping.has_filter()
        self.has_record_list: bool | None = None
        if mapping.period_index and "_index" in mapping.period_index:
            text = texts[max(len(texts) - 1 - mapping.period_index.count("_parent"), 0)]
            if _has_projection(jmespath.compile(text).parsed):
                problem = (
                    "[], [*], a slice or a filter omits elements such as null, which would shift "
                    "period_index; select the array itself, in an expression of its own"
                )
                raise build_mapping_error("records", text, problem)
        self._next_page = self.compile_expression("next_page", mapping.next_page or "`null`")

    def compile_expression(self, key: str, text: str) -> Expression:
        path = self._compile_path(key, text)

        def evaluate_path(record: Any) -> object:
            if isinstance(value := path(record), list) and len(value) <= 1:
                value = value[0] if value else None
            if isinstance(value, dict | list):
                problem = "it selects an object or several values; select one value, or make each "
                raise build_mapping_error(key, text, problem + "of them a record and set lane")
            return value

        return evaluate_path

    def iterate_records(self, stream: IO[bytes]) -> Iterator[dict[str, Any] | None]:
        self.outer_record_count, self.next_page = 0, ""
        self.names = frozenset()
        self.has_record_list = False if self._mapping.format == "json" else None
        for document in self._iterate_documents(stream):
            if document is None:
                self.names = self.names or frozenset(["an unreadable line"])
                yield None
                continue
            self.next_page = format_value(self._next_page(document))
            if not self.names:
                self.names = frozenset(document if isinstance(document, dict) else ["a value"])
            yield from self._select_records(document, document, 0)

    def _compile_path(self, key: str, text: str) -> Expression:
        try:
            tree, visit = jmespath.compile(text).parsed, self._interpreter.visit
        except (exceptions.JMESPathError, RecursionError) as error:
            problem = f"invalid JMESPath: {str(error).splitlines()[0].rstrip(':')}"
            raise build_mapping_error(key, text, problem) from None

        def evaluate_path(record: Any) -> object:
            try:
                return visit(tree, record)
            except (exceptions.JMESPathTypeError, TypeError):  # a field is absent or has no number
                return None
            except (ValueError, RecursionError, OverflowError) as error:
                raise build_mapping_error(key, text, error) from None

        return evaluate_path

    def _select_records(self, parent: Any, root: Any, level: int) -> Iterator[dict[str, Any]]:
        selected = self._record_paths[level](parent)
        values = selected if isinstance(selected, list) else [selected] * (selected is not None)
        if not level:
            self.outer_record_count += len(values)
            if self._mapping.format == "json":
                self.has_record_list = selected is not None
        for index, value in enumerate(values):
            record = dict(value) if isinstance(value, dict) else {"_value": value}
            record.update(_parent=parent, _root=root, _index=index)
            if level + 1 < len(self._record_paths):
                yield from self._select_records(record, root, level + 1)
            else:
                yield record

    def _iterate_documents(self, stream: IO[bytes]) -> Iterator[Any]:
        source, encoding = self._context.source, self._context.description.encoding or "UTF-8"
        try:
            if self._mapping.format == "json":
                check_json_size(content := stream.read(), self._context)
                is_stated = self._context.description.encoding
                yield json.loads(content.decode(encoding) if is_stated else content)
                return
            lines = self._iterate_lines(stream, encoding)
            if self._mapping.format == "csv":
                yield from _iterate_rows(lines, self._mapping.header_rows, self._set_labels)
            else:
                yield from map(_parse_line, filter(str.strip, lines))
        except UnicodeError as error:
            raise InputError(
                f"{source} is not {encoding} text; set {format_option('encoding')}, such as cp1252 "
                "or utf-16"
            ) from error
        except (ValueError, RecursionError, csv.Error) as error:
            hint = '; for JSON Lines, set format = "jsonl"' * str(error).startswith("Extra data")
            name = self._mapping.format.upper()
            raise InputError(f"{source} is not valid {name}: {error}{hint}") from error

    def _set_labels(self, labels: list[str]) -> None:
        self.names = frozenset(labels)

    def _iterate_lines(self, stream: IO[bytes], encoding: str) -> Iterator[str]:
        text = io.TextIOWrapper(stream, encoding=encoding, newline="")
        try:
            while line := text.readline(MAX_LINE_LENGTH):
                if len(line) == MAX_LINE_LENGTH:
                    raise ValueError(f"a line has {MAX_LINE_LENGTH:,} characters or more")
                yield line.removeprefix("\ufeff")
        finally:
            if not stream.closed:
                text.detach()  # the caller may read the stream again


def _has_projection(node: Any) -> bool:
    """`node` is a node of JMESPath's syntax tree, or a bound of a slice."""
    return isinstance(node, dict) and (
        node["type"].endswith("projection") or any(map(_has_projection, node["children"]))
    )


def _parse_line(line: str) -> Any:
    try:
        return json.loads(line)
    except (ValueError, RecursionError):
        return None


def _split_lines(lines: Iterable[str], delimiter: str) -> Iterator[list[str]]:
    reader = csv.reader(lines, delimiter=delimiter)
    return (cells for row in reader if any(cells := [cell.strip() for cell in row]))


def _iterate_body(lines: Iterator[str], delimiter: str, column_count: int) -> Iterator[list[str]]:
    """After an unclosed quote, the rest is read at once. That tells a line break from a mistake."""
    for line in lines:
        if line.count('"') % 2:
            header = ("",) * (column_count or line.count(delimiter) + 1)
            table = Table("the table", header, delimiter, 0, line + "".join(lines), has_times=True)
            yield from (cells for _, cells in table.iterate_rows())
        else:
            yield from _split_lines([line], delimiter)


def _iterate_rows(
    lines: Iterator[str], header_row_count: int, set_labels: Callable[[list[str]], None]
) -> Iterator[dict[str, Any] | None]:
    """`_row` has the cells by position, and `_cells` has each with the labels above it."""
    head = list(islice(filter(str.strip, lines), header_row_count + 1))
    unquoted_head = QUOTED_CELL_PATTERN.sub("", "".join(head))
    delimiter, lines = max(DELIMITERS, key=unquoted_head.count), chain(head, lines)
    header_rows = list(islice(_split_lines(lines, delimiter), header_row_count))
    headers = list(map(list, zip_longest(*header_rows, fillvalue="")))
    labels = {label for row in header_rows[:1] for label in row if label}
    set_labels(header_rows[-1] if header_rows else [])
    # A count may equal a label that is a number.
    words = {label for label in labels if any(map(str.isalpha, label))}
    rows = _iterate_body(lines, delimiter, len(headers))
    for row in rows:
        # Files may be concatenated. A single word may be a detector's id, which each row repeats.
        if 2 * len(words.intersection(row)) > len(words) and (
            len(words) > 1 or 2 * sum(cell in labels for cell in row) > sum(map(bool, row))
        ):
            header_rows = [row, *islice(rows, header_row_count - 1)]
            headers = list(map(list, zip_longest(*header_rows, fillvalue="")))
            continue
        if any(row[len(headers) or len(row) :]):
            yield None
            continue
        pairs = list(zip(headers, row, strict=False))
        cells_with_headers = [{"header": labels, "value": cell} for labels, cell in pairs]
        yield {item[-1]: cell for item, cell in pairs} | {"_row": row, "_cells": cells_with_headers}
