"""Exercises a Python client library. Arguments: module name, server URL, index name."""

import importlib
import sys
from typing import Any

DOCUMENT_COUNT = 2500


def read_tail_page(client: Any, module_name: str, index: str, body: dict) -> dict:
    """No library has a method for _tail, so this sends a generic request."""
    if module_name == "elasticsearch":
        return client.perform_request("POST", f"/{index}/_tail", headers={"content-type": "application/json"}, body=body).body
    return client.transport.perform_request("POST", f"/{index}/_tail", body=body)


def check_tail(client: Any, module_name: str, index: str) -> None:
    query = {"match": {"message": "followed"}}
    page = read_tail_page(client, module_name, index, {"query": query})
    assert page["hits"] == [], page
    # Each line has an older timestamp than the one before it.
    for day in (3, 2, 1):
        for message in ("followed", "omitted"):
            client.index(index=index, body={"@timestamp": f"2027-01-0{day}", "message": message})
        page = read_tail_page(client, module_name, index, {"query": query, "cursor": page["cursor"], "wait": "30s"})
        assert [hit["_source"] for hit in page["hits"]] == [{"@timestamp": f"2027-01-0{day}", "message": "followed"}], page


def check_client(module_name: str, url: str, index: str) -> None:
    module = importlib.import_module(module_name)
    helpers = importlib.import_module(f"{module_name}.helpers")
    if module_name == "elasticsearch":
        client = module.Elasticsearch(url, request_timeout=60)
    else:
        client = module.OpenSearch(url, timeout=60)
    assert client.ping()
    assert not client.indices.exists(index=index)

    actions = (
        {"_index": index, "_id": str(number), "_source": {"number": number, "message": f"línea {number}"}}
        for number in range(DOCUMENT_COUNT)
    )
    assert helpers.bulk(client, actions) == (DOCUMENT_COUNT, [])
    assert client.get(index=index, id="7")["_source"] == {"number": 7, "message": "línea 7"}
    assert client.update(index=index, id="7", body={"doc": {"message": "edited"}})["_version"] == 2
    assert client.delete(index=index, id="0")["result"] == "deleted"
    assert not client.exists(index=index, id="0")
    try:
        client.create(index=index, id="7", body={})
        raise AssertionError("creating the existing id=7 succeeded")
    except module.ConflictError:
        pass

    client.indices.refresh(index=index)
    hits = client.search(index=index, body={"query": {"match": {"message": "edited"}}})["hits"]["hits"]
    assert [hit["_id"] for hit in hits] == ["7"], hits
    if module_name == "elasticsearch":
        query = f"FROM {index} | WHERE number == ?number | KEEP number, message | LIMIT 5"
        assert client.esql.query(query=query, params=[{"number": 8}])["values"] == [[8, "línea 8"]]
        assert client.esql.query(query=query, params=[{"number": 8}], format="csv").body == "number,message\r\n8,línea 8\r\n"
    numbers = sorted(hit["_source"]["number"] for hit in helpers.scan(client, index=index))
    assert numbers == list(range(1, DOCUMENT_COUNT))
    check_tail(client, module_name, index)
    assert client.indices.delete(index=index)["acknowledged"]


if __name__ == "__main__":
    check_client(*sys.argv[1:])
