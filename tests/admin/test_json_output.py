import json

from click.testing import CliRunner

from fedbandit.cli.main import main


def test_standard_output_holds_only_the_json(tmp_path):
    (path := tmp_path / "offers.csv").write_text("offer_id,name,value\ntea,Green tea,2\n")
    result = CliRunner().invoke(main, ["offers", "check", str(path), "--json", "-"], catch_exceptions=False)
    assert [offer["offer_id"] for offer in json.loads(result.stdout)["offers"]] == ["tea"]
    assert "Green tea" in result.stderr
