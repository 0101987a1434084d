"""Streams the records of an XML document with lxml, in bounded memory.

The parser builds the tree block by block, without a Python call per element. After each block, the
complete records are yielded and removed. The **open path** leads from the root through each last
child. The parser may still append to its elements, so they are never removed.
"""

from collections.abc import Collection, Iterator
from contextlib import suppress
from typing import IO, Any, TypeAlias

from lxml import etree

from splitcast.errors import InputError

MAX_DEPTH = 64
MAX_TAG_SIZE = 1 << 18
MAX_TREE_ELEMENT_COUNT = 1_000_000
READ_SIZE = 1 << 16
CELLS_PER_ELEMENT = 3
PARSER_OPTIONS = {
    "resolve_entities": False,
    "no_network": True,
    "remove_comments": True,
    "remove_pis": True,
    "collect_ids": False,
}

Element: TypeAlias = Any  # lxml has no type annotations


class XmlStream:
    """Reads one document. `root` holds what has been read, without the yielded records."""

    def __init__(self, stream: IO[bytes], source: str, max_cell_count: int | None = None) -> None:
        self.root: Element = None
        self._stream, self._source, self._max_cell_count = stream, source, max_cell_count
        self._element_count = self._kept_count = 0
        self._tagless_size = 0  # bytes since the last "<"; the parser buffers a whole tag or text

    def iterate_blocks(
        self, names: Collection[str], block_size: int, keeps_other_elements: bool
    ) -> Iterator[list[Element]]:
        """Yield, for each block, the outermost complete elements with one of the local `names`."""
        tags = [f"{{*}}{name}" for name in names]
        try:
            parser = etree.XMLPullParser(["start"], tag=self._read_root_tag(), **PARSER_OPTIONS)
            has_more = True
            while has_more:
                try:
                    has_more = self._feed_block(parser, block_size)
                finally:  # a limit explains an error better than the parser's message
                    for _, element in parser.read_events():
                        self.root = element if self.root is None else self.root
                    self._check_tree()
                if self.root is None:
                    continue
                open_path = self._list_open_path() if has_more else []
                records = _find_records(self.root, tags, open_path)
                yield records
                for record in records:
                    if (parent := record.getparent()) is not None:
                        record.clear()  # frees the content, which a removal would first copy
                        parent.remove(record)
                if not keeps_other_elements:
                    for element in open_path:
                        if etree.QName(element).localname in names:
                            break
                        del element[:-1]
                self._kept_count = int(self.root.xpath("count(//*)"))
        except (etree.XMLSyntaxError, ValueError, LookupError) as error:
            message = getattr(error, "msg", error)
            raise InputError(f"{self._source} is not valid XML: {message}") from error

    def _read_root_tag(self) -> str:
        """Only the root gets an event, which is the parser's one way to reveal the tree."""
        parser, tag = etree.XMLPullParser(["start"], **PARSER_OPTIONS), ""
        while not tag and (content := self._read_content()):
            with suppress(etree.XMLSyntaxError):  # the second pass reports it
                parser.feed(content)
            for _, root in parser.read_events():
                declarations = root.getroottree().docinfo.internalDTD
                if declarations is not None and declarations.entities():
                    raise ValueError("it declares an entity")
                tag = f"{{*}}{root.tag.rpartition('}')[2]}"
                break
            if parser.feed_error_log.filter_from_fatals():
                break
        self._stream.seek(0)
        self._tagless_size = 0
        return tag or "root"

    def _read_content(self) -> bytes:
        content = self._stream.read(READ_SIZE)
        self._tagless_size = 0 if b"<" in content else self._tagless_size + len(content)
        if self._tagless_size > MAX_TAG_SIZE:
            raise ValueError(f"a tag or a text is longer than {MAX_TAG_SIZE:,} bytes")
        return content

    def _feed_block(self, parser: Any, block_size: int) -> bool:
        """Return whether the document continues."""
        for _ in range(block_size // READ_SIZE):
            if not (content := self._read_content()):
                self.root = parser.close()
                return False
            parser.feed(content)
        return True

    def _check_tree(self) -> None:
        if self.root is None:
            return
        if self.root.xpath(f"boolean({'/*' * (MAX_DEPTH + 1)})"):
            raise InputError(f"{self._source} nests XML elements deeper than {MAX_DEPTH} levels")
        count = int(self.root.xpath("count(//*)"))
        self._element_count += count - self._kept_count
        max_count = (self._max_cell_count or 0) // CELLS_PER_ELEMENT
        if max_count and self._element_count > max_count:
            raise InputError(
                f"{self._source} has more than {max_count:,} XML elements; split it or use "
                "`splitcast site import`"
            )
        if count > MAX_TREE_ELEMENT_COUNT:
            raise InputError(
                f"{self._source} has more than {MAX_TREE_ELEMENT_COUNT:,} XML elements in one "
                "record or outside the records; in a mapping, begin `records` with //NAME, where "
                "NAME is the outermost element that repeats for each detector"
            )

    def _list_open_path(self) -> list[Element]:
        path = [self.root]
        while (child := next(path[-1].iterchildren("*", reversed=True), None)) is not None:
            path.append(child)
        return path


def remove_namespaces(element: Element) -> int:
    """Give `element` and its descendants their local names, and return their number."""
    count = 0
    for item in element.iter("*"):
        count += 1
        if (tag := item.tag)[0] == "{":
            item.tag = tag.rpartition("}")[2]
    return count


def _find_records(root: Element, tags: list[str], open_path: list[Element]) -> list[Element]:
    return [
        element
        for element in (root.iter(*tags) if tags else ())
        if element not in open_path and next(element.iterancestors(*tags), None) is None
    ]
