"""`splitcast relay`: joins the outbound connections of two neighbors that cannot dial each other.

`splicing.py` authenticates and pairs the connections, and `members.py` follows the signed list of
who may use it. The relay holds no key, and the bytes that it forwards are the neighbors' own TLS.
"""
