"""Reads a report as a browser's parser would."""

from collections import defaultdict
from html.parser import HTMLParser


class Page(HTMLParser):
    """`structure` has the section, the name and the attribute names of every element."""

    def __init__(self, text):
        super().__init__()
        self.structure = []
        self._section = None
        self._is_in_cell = False
        self._rows = defaultdict(list)
        self._texts = defaultdict(str)
        self.feed(text)

    def get_rows(self, section):
        return [[cell.strip() for cell in row] for row in self._rows[section] if row]

    def get_text(self, section):
        return self._texts[section]

    def count_tags(self, section, tag):
        return sum(element[:2] == (section, tag) for element in self.structure)

    def handle_starttag(self, tag, attrs):
        if tag == "section":
            self._section = dict(attrs)["id"]
        elif tag == "tr":
            self._rows[self._section].append([])
        elif tag == "td":
            self._rows[self._section][-1].append("")
            self._is_in_cell = True
        self.structure.append((self._section, tag, [name for name, _ in attrs]))

    def handle_endtag(self, tag):
        self._is_in_cell &= tag != "td"

    def handle_data(self, data):
        self._texts[self._section] += data
        if self._is_in_cell:
            self._rows[self._section][-1][-1] += data
