"""The address of a running site's API, which an edit of its settings changes only at a restart."""

from contextlib import suppress

from splitcast.settings.site_configuration import SiteConfiguration, get_api_url
from splitcast.system.files import replace_file

SERVED_URL_FILE = "api-url"  # in the state directory


def read_served_url(configuration: SiteConfiguration) -> str | None:
    """Return the URL that the site's last start has recorded."""
    with suppress(OSError, UnicodeDecodeError):
        return (configuration.state_directory / SERVED_URL_FILE).read_text()
    return None


def record_served_url(configuration: SiteConfiguration) -> None:
    if (url := get_api_url(configuration.settings)) != read_served_url(configuration):
        with suppress(OSError):  # a site on a full disk must still start
            replace_file(configuration.state_directory / SERVED_URL_FILE, url.encode())
