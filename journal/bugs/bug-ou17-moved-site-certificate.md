# OU17: After the documented move to another host, HTTPS clients reject the certificate

State: fixed

Found by the independent tester `outputs`, a model.

Cause: The certificate names the host, and the documented steps omitted its rotation.

Fix: The steps include it, and `site update --advertise-host` names it if the site's own certificate lacks the host. It
is not automatic: clients pin the certificate, so replacing it would cut off those that still work.

Test: `tests/cli/test_enrollment.py::test_a_move_names_the_rotation_that_https_clients_need`.
