"""The psycopg and asyncpg programs of test_pools.py. The first argument names the driver."""

import asyncio
import contextlib
import sys

import asyncpg
import psycopg_pool


@contextlib.asynccontextmanager
async def open_psycopg_pool(url, size, setup, text):
    async def commit_transaction():
        async with pool.connection() as connection, connection.transaction():
            await connection.execute(text.replace("$1", "%s"), ["psycopg"], prepare=True)

    async with psycopg_pool.AsyncConnectionPool(
            url, min_size=size, kwargs={"autocommit": True},
            configure=lambda connection: connection.execute(setup)) as pool:
        yield commit_transaction


@contextlib.asynccontextmanager
async def open_asyncpg_pool(url, size, setup, text):
    async def commit_transaction():
        async with pool.acquire() as connection, connection.transaction():
            await connection.execute(text, "asyncpg")

    # This pool runs RESET ALL at each release, so each acquisition repeats the SET.
    async with asyncpg.create_pool(
            url, min_size=size, max_size=size, init=lambda connection: connection.execute(setup),
            setup=lambda connection: connection.execute(setup.split(";")[0])) as pool:
        yield commit_transaction


async def run_pool(driver, url, size, setup, text):
    async def run_worker():
        commit_count = 0
        while not input_end.done():
            await commit_transaction()
            commit_count += 1
        return commit_count

    input_end = asyncio.create_task(asyncio.to_thread(sys.stdin.read))
    open_pool = {"psycopg": open_psycopg_pool, "asyncpg": open_asyncpg_pool}[driver]
    async with open_pool(url, int(size), setup, text) as commit_transaction:
        print(sum(await asyncio.gather(*(run_worker() for _ in range(2 * int(size))))))


if __name__ == "__main__":
    asyncio.run(run_pool(*sys.argv[1:]))
