-- A wrk script that ends wrk at the first reply that differs from the file named after "--".
-- luacheck: globals init response
local expected

function init(args)
  expected = assert(io.open(args[1], "rb")):read("*a")
end

function response(status, _, body)
  if status ~= 200 or body ~= expected then
    io.stderr:write("wrong reply with status ", status, "\n")
    os.exit(1)
  end
end
