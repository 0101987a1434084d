"""Which proxy the environment selects for a request."""

import ipaddress
from contextlib import suppress
from urllib.request import getproxies, proxy_bypass


def find_proxy_url(scheme: str, host: str, port: int) -> str | None:
    """Return the value of SCHEME_proxy or all_proxy, unless no_proxy exempts the address."""
    proxies = getproxies()
    if not (url := proxies.get(scheme) or proxies.get("all")) or is_proxy_bypassed(host, port):
        return None
    return url if "://" in url else f"http://{url}"


def is_proxy_bypassed(host: str, port: int) -> bool:
    """no_proxy may list host names, domains, either with a port, and IP addresses or ranges."""
    for entry in getproxies().get("no", "").split(","):
        with suppress(ValueError):
            network = ipaddress.ip_network(entry.strip().strip("[]"), strict=False)
            if ipaddress.ip_address(host) in network:
                return True
    return bool(proxy_bypass(f"[{host}]:{port}" if ":" in host else f"{host}:{port}"))
