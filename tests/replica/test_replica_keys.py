"""Only a member's own key counts, at every replica that knows of the removals."""

import random

import pytest

from splitcast.region.certificates import generate_peer_identity
from splitcast.replica.keys import Endorsement, Registry, create_replica_key, read_own_chain


@pytest.fixture
def create_replica(tmp_path):
    identity = generate_peer_identity().encode_pem()

    def create_directory(name, endorser=None):
        (directory := tmp_path / str(len(list(tmp_path.iterdir())))).mkdir()
        (directory / "replication.pem").write_bytes(identity)
        create_replica_key(directory, name, endorser)
        return directory

    return create_directory


def register_replica(registry, directory, member_names=()):
    return registry.register_key(read_own_chain(directory)[-1], member_names)


@pytest.mark.parametrize("seed", range(10))
def test_members_are_accepted_after_any_absence_and_removed_keys_are_not(create_replica, seed):
    generator, members, removed = random.Random(seed), {"r0": create_replica("r0")}, {}
    history = [register_replica(Registry(), members["r0"])]
    for number in range(1, 14):
        name = generator.choice(sorted(members))
        if len(members) > 1 and generator.random() < 0.45:
            removed[name] = members.pop(name)
            history.append(history[-1].merge_registry(Registry({}, (name,))))
        else:
            members[f"r{number}"] = create_replica(f"r{number}", members[name])
            history.append(register_replica(history[-1], members[f"r{number}"]))
    assert removed
    for index, registry in enumerate(history):
        known = registry.merge_registry(generator.choice(history[: index + 1]))
        assert known == registry
        for name, directory in members.items():
            assert known.find_refusal(read_own_chain(directory), name) is None
        for removed_name in known.removed_names:
            directory = removed[removed_name]
            for name in (*known.keys, removed_name, "new"):
                accomplice = create_replica("accomplice", directory)
                own = read_own_chain(create_replica(name))[-1]
                victim = read_own_chain(members[min(members)])
                chains = [
                    read_own_chain(directory),
                    read_own_chain(create_replica(name, directory)),
                    read_own_chain(create_replica(name, accomplice)),
                    [own],
                    [*victim, own],
                    [*victim, Endorsement(name, own.public_key, victim[-1].signature)],
                ]
                assert all(known.find_refusal(chain, name) for chain in chains)


def test_member_of_an_upgraded_site_is_accepted_until_it_has_registered_a_key(create_replica):
    first, second, impostor = map(create_replica, ["r1", "r2", "r2"])
    assert Registry().find_refusal(read_own_chain(second), "r2") is None
    registry = register_replica(Registry(), first, ["r1", "r2"])
    assert registry.find_refusal(read_own_chain(second), "r2") is None
    assert registry.find_refusal(read_own_chain(create_replica("r3")), "r3")
    registry = register_replica(register_replica(registry, second), impostor, ["r1", "r2"])
    assert registry.find_refusal(read_own_chain(second), "r2") is None
    assert "is not the key of replica r2" in registry.find_refusal(read_own_chain(impostor), "r2")
