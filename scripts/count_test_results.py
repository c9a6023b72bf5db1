"""Prints the numbers of passed, failed and skipped test cases in a directory of JUnit reports."""

import sys
from collections import Counter
from pathlib import Path
from xml.etree import ElementTree


def get_outcome(test_case: ElementTree.Element) -> str:
    tags = {child.tag for child in test_case}
    if tags & {"failure", "error"}:
        return "failed"
    return "skipped" if "skipped" in tags or test_case.get("status") == "notrun" else "passed"


def print_counts(report_directory: Path) -> None:
    counts = Counter(get_outcome(test_case)
                     for report in report_directory.glob("*.xml")
                     for test_case in ElementTree.parse(report).iter("testcase"))
    print(counts["passed"], counts["failed"], counts["skipped"])


if __name__ == "__main__":
    print_counts(Path(sys.argv[1]))
