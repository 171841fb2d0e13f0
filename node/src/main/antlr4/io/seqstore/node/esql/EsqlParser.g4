// The syntax of ES|QL. Rules recurse only through parentheses, whose depth ParsedQuery limits before parsing.
parser grammar EsqlParser;

options { tokenVocab = EsqlLexer; }

query: (from | ROW assignments) (PIPE command)* EOF;

from: FROM source (COMMA source)* (METADATA SOURCE (COMMA SOURCE)*)?;
source: SOURCE | STRING;

command
    : WHERE expression                                                 # where
    | EVAL assignments                                                 # eval
    | STATS (aggregate (COMMA aggregate)*)? (BY assignments)?          # stats
    | SORT sortKey (COMMA sortKey)*                                    # sort
    | LIMIT expression                                                 # limit
    | KEEP PATTERN (COMMA PATTERN)*                                    # keep
    | DROP PATTERN (COMMA PATTERN)*                                    # drop
    | RENAME renaming (COMMA renaming)*                                # rename
    | DISSECT operand pattern=STRING (NAME ASSIGN separator=STRING)?   # dissect
    | GROK operand STRING (COMMA STRING)*                              # grok
    | MV_EXPAND name                                                   # expand
    ;

assignments: assignment (COMMA assignment)*;
assignment: (name ASSIGN)? expression;
aggregate: assignment (WHERE expression)?;
sortKey: expression (ASC | DESC)? (NULLS (FIRST | LAST))?;
renaming: oldName=PATTERN AS newName=PATTERN | newName=PATTERN ASSIGN oldName=PATTERN;

expression: conjunction (OR conjunction)*;
conjunction: negation (AND negation)*;
negation: NOT* predicate;
predicate
    : sum
      ( COMPARISON sum
      | COLON sum
      | IS NOT? NULL
      | NOT? IN OPEN_PARENTHESIS sum (COMMA sum)* CLOSE_PARENTHESIS
      | NOT? (LIKE | RLIKE) (constant | OPEN_PARENTHESIS constant (COMMA constant)* CLOSE_PARENTHESIS)
      )?
    ;
sum: product (operators+=SIGN product)*;
product: operand (operators+=(STAR | DIVISION) operand)*;
operand: SIGN* primary (CAST NAME)*;
primary
    : constant unit=NAME?
    | call
    | name
    | OPEN_BRACKET operand (COMMA operand)* CLOSE_BRACKET
    | OPEN_PARENTHESIS expression CLOSE_PARENTHESIS
    ;
call
    : name OPEN_PARENTHESIS
      (STAR | expression (COMMA expression)* (COMMA OPEN_BRACE option (COMMA option)* CLOSE_BRACE)?)?
      CLOSE_PARENTHESIS
    ;
option: STRING COLON operand;
constant: NULL | BOOLEAN | INTEGER | DECIMAL | STRING | PARAMETER;
name: NAME | FIRST | LAST;
