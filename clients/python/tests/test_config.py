import pytest

from flatlog import Client, Config, ConfigError, Node, load_config

REPLICA = '[[replica]]\nid = 1\nhost = "127.0.0.1"\nport = 7400\n'


def test_file_with_bom_and_crlf_is_read(tmp_path):
    path = tmp_path / "cluster.toml"
    path.write_text("\ufeffcluster_id = 7\n\ntls = true\nring_size_mib = 2\n" + REPLICA, "utf-8", newline="\r\n")
    assert load_config(path) == Config(7, (Node(1, "127.0.0.1", 7400),), tls_directory=tmp_path / "tls")


@pytest.mark.parametrize("text, expected_message", [
    (REPLICA, "cluster_id is missing"),
    ("cluster_id = 7", r"no \[\[replica\]\]"),
    ("cluster_id = ", "Invalid value"),
    ('cluster_id = 7\ntls = "false"\n' + REPLICA, "tls='false' is not of type bool"),
    ("cluster_id = 7\n" + REPLICA.replace("7400", "70000"), "port=70000"),
    ("cluster_id = 7\n" + REPLICA.replace("127.0.0.1", "node.invalid"), "not loopback"),
    ("cluster_id = 7\ntls = true\n" + REPLICA, "ca.pem"),
])
def test_invalid_file_is_refused_before_connecting(tmp_path, text, expected_message):
    (tmp_path / "cluster.toml").write_text(text)
    with pytest.raises(ConfigError, match=expected_message):
        Client(tmp_path / "cluster.toml")


def test_config_object_with_unusual_text_reaches_the_library(tmp_path):
    config = Config(7, (Node(1, "127.0.0.1", 7400, "a"),), tls_directory=tmp_path / 'é "\\\n')
    with pytest.raises(ConfigError) as raised:
        Client(config)
    assert f"{config.tls_directory}/ca.pem" in str(raised.value)


def test_missing_file_is_named(tmp_path):
    with pytest.raises(ConfigError, match="missing.toml"):
        load_config(tmp_path / "missing.toml")
