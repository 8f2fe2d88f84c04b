"""What a column name implies about integers, whose values fit keys and quantities."""

import re

_ENTITY = (
    "(account|acct|acquirer|address|addr|agent|atm|bank|branch|brand|buyer|campaign|card|"
    "cardholder|category|cc|channel|city|client|company|country|currency|cust|customer|device|"
    "employee|invoice|issuer|item|location|member|merch|merchant|order|payee|payer|payment|phone|"
    "post|postal|product|receiver|recipient|region|routing|seller|sender|serial|session|shop|site|"
    "state|store|supplier|terminal|trans|transaction|tx|txn|user|vendor|zip)"
)
_KEY_NAME = re.compile(
    r"(^| )(id|identifier|key|sk|fk|pk|code|cd|type|category|token|hash|fingerprint|uid|uuid|guid|"
    r"mcc|bin|iin|pan|iban|bic|mid|tid|zip|sku|upc|ean|gtin|imei|msisdn|phone|ssn|ip|asn)$"
    rf"|{_ENTITY} ?(id|key|code|type|number|num|nbr|nr|no|ref|name)$|^(id )?{_ENTITY}$"
)
_QUANTITY_NAME = re.compile(
    r"^(n|num|number|is|has|same|total|sum|avg|mean|min|max|count|distinct|days) | (per|by|since) "
    r"|(^| )(amount|amt|balance|price|cents|count|total|bytes|at|ts|dt|ms)$"
    r"|(time|timestamp|date|epoch|seconds|population)$"
)
_ROW = "(tx|txn|trx|trans|transaction|row|record|event)"
_ROW_NAME = re.compile(rf"{_ROW} ?(id|key|number|num|nbr|nr|no|ref)?")
_INDEX_NAME = re.compile(rf"({_ROW} ?)?(id|idx|index|level|uuid|guid|hash)")
_IDENTIFIER_NAME = re.compile(
    rf"({_ROW} ?)?(id|uuid|guid)|(?!row){_ROW} ?(key|number|num|nbr|nr|no|ref|hash)"
    r"|(order|payment|invoice|transfer|request) ?(id|uuid|key|number|no|ref)"
)
_RECURRING_NAME = re.compile(
    r"(account|acct|card|client|cust|customer|device|member|merchant|product|store|user)"
    r" ?(id|key|number|num|nbr|nr|no|name)?"
)


def is_recurring_name(name: str) -> bool:
    """Return whether `name` identifies an entity that can have one row in each of many shards."""
    return bool(_RECURRING_NAME.fullmatch(_extract_words(name)))


def is_row_name(name: str) -> bool:
    """Return whether `name` identifies a row, as txn_id does, and not an entity with many rows."""
    return bool(_ROW_NAME.fullmatch(_extract_words(name)))


def is_index_name(name: str) -> bool:
    """Return whether `name` is usual for a row's number or identifier, as index and txn_id are."""
    return is_row_name(name) or bool(_INDEX_NAME.fullmatch(_extract_words(name)))


def is_identifier_name(name: str) -> bool:
    """Return whether `name` is that of a row's identifier, which no rewrite renumbers."""
    return bool(_IDENTIFIER_NAME.fullmatch(_extract_words(name))) and not re.search(r"\d", name)


def is_key_name(name: str) -> bool:
    """Return whether `name` is that of an identifier, such as merchant_id, cardNumber or mcc."""
    return bool(_KEY_NAME.search(_extract_words(name))) and not is_quantity_name(name)


def is_quantity_name(name: str) -> bool:
    """Return whether `name` is that of a measurement, such as amount or orders_per_zip."""
    return bool(_QUANTITY_NAME.search(_extract_words(name)))


def _extract_words(name: str) -> str:
    separated = re.sub(r"(?<=[a-z])(?=[A-Z])|(?<=[A-Z])(?=[A-Z][a-z]{2})", " ", name)
    return " ".join(re.findall(r"[^\W\d_]+", separated.casefold()))
