# Bug: removing the package leaves its gateways running

Found by an independent tester of the operator's tools (a model). The removal script stopped only `walshift@*.service`.
It now stops `walshift-gateway@*.service` too, at no cost.

Test: `test_removal_stops_every_unit` in `tests/operations/test_package.py` compares the script with the package's
units. No real systemd was used.
