# Runs ActiveRecord queries and migrations on the table "records" of the gateway that PGHOST names.

require 'logger'
require 'stringio'
require 'active_record'

ActiveRecord::Base.establish_connection(adapter: 'postgresql')
ActiveRecord::Migration.verbose = false

class Record < ActiveRecord::Base; end

[1, 1001, 2001, 2002].each { |id| Record.create!(id: id, amount: 1) }
record = Record.find(1001)
record.with_lock { record.update!(amount: 10) }
Record.last.destroy!

migrations = [
  proc do
    add_column :records, :priority, :integer, default: 2, null: false
    add_column :records_pair, :priority, :integer
  end,
  proc { rename_column :records, :amount, :mass },
  proc { change_column :records, :mass, :bigint },
  proc { add_index :records, :mass },
  proc { change_column_comment :records, :mass, 'in kg' }
].each_with_index.map do |body, index|
  Class.new(ActiveRecord::Migration[6.1]) { define_method(:change, &body) }.new("Step#{index}", index + 1)
end
context = ActiveRecord::Base.connection_pool.try(:migration_context) || ActiveRecord::Base.connection.migration_context
context.define_singleton_method(:migrations) { migrations }
context.migrate

Record.reset_column_information
Record.columns.each { |column| puts [column.name, column.sql_type, column.comment].compact.join(' ') }
puts Record.connection.indexes(:records).map(&:name)
puts Record.find_each(batch_size: 2).sum { |row| row.mass * row.priority }
