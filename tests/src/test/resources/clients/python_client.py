"""Exercises a Python client library. Arguments: module name, server URL, index name."""

import importlib
import sys

DOCUMENT_COUNT = 2500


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
    assert client.indices.delete(index=index)["acknowledged"]


if __name__ == "__main__":
    check_client(*sys.argv[1:])
