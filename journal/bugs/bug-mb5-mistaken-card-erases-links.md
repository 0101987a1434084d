# MB5: A mistaken detector file erases the maintainer's links

State: fixed

Found by the independent tester `alliance`, a model (`alliance/mistaken_card_erases_links.py`). 6 of 11 links were gone after the corrected command.

**Cause.** A card without a detector dropped its links, and nothing kept them.

**Fix.** The registrar and `region add` move such links to `region.registrar.json`, with the sites that owned both ends, before they save the manifest. A link returns when those sites list both detectors again, also under qualified ids. It adds no edge. `site update` prints the retired detectors.

**Cost.** That file has format 2, and a region without a registrar now gets one too. Links that 0.7.0 has erased need `region add --links`.

**Test.** tests/membership/test_registrar_faults.py: the three tests of links that return.
