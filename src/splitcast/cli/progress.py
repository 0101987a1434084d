"""Progress bars on standard error."""

from rich.console import Console
from rich.progress import BarColumn, Progress, TaskProgressColumn, TextColumn, TimeRemainingColumn


def create_progress() -> Progress:
    """Return a display that is erased at its end, and disabled unless it is on a terminal."""
    console = Console(stderr=True)
    description = TextColumn("{task.description}", markup=False)  # it may hold a file name
    columns = description, BarColumn(), TaskProgressColumn(), TimeRemainingColumn()
    return Progress(*columns, console=console, transient=True, disable=not console.is_terminal)
