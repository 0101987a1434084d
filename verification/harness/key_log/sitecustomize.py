"""Makes a site under test log its TLS session secrets, so that its packets can be decrypted.

The harness puts this directory on the PYTHONPATH of the sites that it starts.
"""

import os
import ssl

load_cert_chain = ssl.SSLContext.load_cert_chain


def load_chain_and_log_keys(context, *arguments, **keywords):
    context.keylog_filename = os.environ["HARNESS_KEY_LOG"]
    load_cert_chain(context, *arguments, **keywords)


ssl.SSLContext.load_cert_chain = load_chain_and_log_keys
