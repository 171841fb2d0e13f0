// The tokens of ES|QL. The default mode reads the name of a command, so those names are not reserved.
lexer grammar EsqlLexer;

options { caseInsensitive = true; }

FROM: 'from' -> mode(SOURCES);
ROW: 'row' -> mode(EXPRESSIONS);
WHERE: 'where' -> mode(EXPRESSIONS);
EVAL: 'eval' -> mode(EXPRESSIONS);
STATS: 'stats' -> mode(EXPRESSIONS);
SORT: 'sort' -> mode(EXPRESSIONS);
LIMIT: 'limit' -> mode(EXPRESSIONS);
DISSECT: 'dissect' -> mode(EXPRESSIONS);
GROK: 'grok' -> mode(EXPRESSIONS);
MV_EXPAND: 'mv_expand' -> mode(EXPRESSIONS);
KEEP: 'keep' -> mode(PATTERNS);
DROP: 'drop' -> mode(PATTERNS);
RENAME: 'rename' -> mode(PATTERNS);
UNKNOWN_COMMAND: [a-z_]+;
SPACE: BLANK -> skip;

fragment BLANK: [ \t\r\n\uFEFF]+ | '//' ~[\r\n]* | '/*' .*? '*/';
fragment QUOTED_NAME: '`' (~'`' | '``')+ '`';
fragment QUOTED_TEXT: '"' ('\\' [tnr"\\] | ~["\\\r\n])* '"' | '"""' .*? '"""' '"'? '"'?;
fragment DIGITS: [0-9]+;
fragment EXPONENT: 'e' [+-]? DIGITS;

mode EXPRESSIONS;

PIPE: '|' -> mode(DEFAULT_MODE);
AND: 'and';
OR: 'or';
NOT: 'not';
IN: 'in';
IS: 'is';
LIKE: 'like';
RLIKE: 'rlike';
BY: 'by';
AGGREGATE_WHERE: 'where' -> type(WHERE);
ASC: 'asc';
DESC: 'desc';
NULLS: 'nulls';
FIRST: 'first';
LAST: 'last';
NULL: 'null';
BOOLEAN: 'true' | 'false';
INTEGER: DIGITS;
DECIMAL: (DIGITS '.' [0-9]* | '.' DIGITS) EXPONENT? | DIGITS EXPONENT;
STRING: QUOTED_TEXT;
PARAMETER: '?' [a-z0-9_]*;
NAME: ([a-z_@] [a-z0-9_]* | QUOTED_NAME) ('.' ([a-z0-9_@]+ | QUOTED_NAME))*;
COMPARISON: '==' | '!=' | '<' | '<=' | '>' | '>=';
ASSIGN: '=';
CAST: '::';
COLON: ':';
COMMA: ',';
SIGN: [+-];
STAR: '*';
DIVISION: [/%];
OPEN_PARENTHESIS: '(';
CLOSE_PARENTHESIS: ')';
OPEN_BRACKET: '[';
CLOSE_BRACKET: ']';
OPEN_BRACE: '{';
CLOSE_BRACE: '}';
EXPRESSION_SPACE: BLANK -> skip;

mode SOURCES;

SOURCE_PIPE: '|' -> type(PIPE), mode(DEFAULT_MODE);
SOURCE_COMMA: ',' -> type(COMMA);
METADATA: 'metadata';
SOURCE_STRING: QUOTED_TEXT -> type(STRING);
SOURCE_SPACE: BLANK -> skip;
SOURCE: (~["=|,[\]()/ \t\r\n] | '/' ~[*/ \t\r\n|,])+;

mode PATTERNS;

PATTERN_PIPE: '|' -> type(PIPE), mode(DEFAULT_MODE);
PATTERN_COMMA: ',' -> type(COMMA);
PATTERN_ASSIGN: '=' -> type(ASSIGN);
AS: 'as';
PATTERN: ([a-z0-9_@.*] | QUOTED_NAME)+;
PATTERN_SPACE: BLANK -> skip;
