package io.seqstore.node.esql;

import java.util.List;

/** A function or operator with its arguments. {@code name} is that of the function in lower case, or the operator's symbol. */
record Call(String name, DataType type, List<Expression> arguments, Kernel kernel, Location location, int depth)
        implements Expression {
    @Override
    public int getDepth() {
        return depth;
    }

    @Override
    public CellBlock evaluate(Page page) {
        page.evaluation.checkActive(8L * page.rowCount * arguments.size());
        return kernel.evaluate(this, page);
    }

    CellBlock[] evaluateArguments(Page page) {
        CellBlock[] blocks = new CellBlock[arguments.size()];
        for (int index = 0; index < blocks.length; index++) {
            blocks[index] = arguments.get(index).evaluate(page);
            page.evaluation.reserveTemporaryBytes(blocks[index].estimateBytes());
        }
        return blocks;
    }
}
