"""The compiled store of rows holds what a dictionary would."""

from random import Random

import msgspec
import pytest

from nobleflow.ledger.log.row_store import RowStore

NAMES = [b"first", b"second", b"third"]


def create_store():
    store = RowStore()
    for name in NAMES:
        store.load_page(name, b"")
    return store


@pytest.mark.parametrize("seed", range(4))
def test_random_changes_give_the_rows_of_a_dictionary(seed):
    random, store, expected = Random(seed), create_store(), {name: {} for name in NAMES}
    all_keys = [b"", *(random.randbytes(random.choice([1, 2, 35, 300])) for _ in range([3, 20, 100, 400][seed]))]
    for _ in range(60):
        row_count, is_append = random.choice([0, 1, 7, 8, 16, 80]), random.random() < 0.5
        names, keys = random.choices(NAMES, k=row_count), random.choices(all_keys, k=row_count)
        values = [random.randbytes(random.choice([0, 1, 3, 16, 40, 255, 256, 700])) for _ in names]
        store.write_rows(names, keys, values, is_append=is_append)
        for name, key, value in zip(names, keys, values, strict=True):
            expected[name][key] = expected[name].get(key, b"") * is_append + value

        name = random.choice(NAMES)
        assert store.read_values([name] * len(all_keys), all_keys) == list(map(expected[name].get, all_keys))
        assert msgspec.msgpack.decode(store.encode_page(name)) == expected[name]
        assert store.count_rows(name) == len(expected[name])
        if random.random() < 0.2:
            store.load_page(name, bytes(store.encode_page(name)))


def test_many_rows_and_a_long_value_survive_a_reload():
    store, keys = create_store(), [str(index).encode() for index in range(70_000)]
    values = [bytes(70_000), *keys[1:]]
    store.write_rows([b"first"] * len(keys), keys, values, is_append=False)

    store.load_page(b"second", store.encode_page(b"first"))

    assert store.read_values([b"second"] * len(keys), keys) == values


def test_keys_with_the_same_hash_have_their_own_rows():
    store, keys = create_store(), [b"declinate", b"macallums"]  # FNV-1a gives both 0xe20e47d2.
    store.write_rows([b"first"], keys[:1], [b"one"], is_append=False)
    assert store.read_values([b"first"] * 2, keys) == [b"one", None]

    store.write_rows([b"first"], keys[1:], [b"two"], is_append=True)
    assert store.read_values([b"first"] * 2, keys) == [b"one", b"two"]


def test_change_of_a_removed_page_is_refused_whole():
    store = create_store()
    store.remove_page(b"second")

    with pytest.raises(KeyError):
        store.write_rows([b"first", b"second"], [b"key"] * 2, [b"value"] * 2, is_append=False)

    assert store.read_values([b"first"], [b"key"]) == [None]


def test_write_asks_once_for_each_protected_page_and_skips_the_rejected_ones():
    store, asked_names = create_store(), []

    def write_rows(value):
        def accept_page(name):
            asked_names.append(name)
            return name != b"second"

        store.write_rows(NAMES * 2, [b"key"] * 6, [value] * 6, is_append=True, accept_page=accept_page)

    write_rows(b"a")
    store.protect_page(b"third")
    write_rows(b"b" * 100)

    assert asked_names == [*NAMES, b"second", b"third"]
    assert store.read_values(NAMES, [b"key"] * 3) == [b"aa" + b"b" * 200, None, b"aa" + b"b" * 200]


def test_index_of_the_pages_follows_their_loads_and_removals():
    random, store, expected = Random(0), RowStore(), {}
    for step in range(3000):
        if (name := str(random.randrange(1500)).encode()) in expected:
            store.remove_page(name)
            del expected[name]
            assert not store.has_pages([*list(expected)[:5], name])
        else:
            store.load_page(name, b"")
            store.write_rows([name], [b"key"], [expected.setdefault(name, str(step).encode())], is_append=False)

    assert store.read_values(list(expected), [b"key"] * len(expected)) == list(expected.values())
